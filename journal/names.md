# Former names of classes

Older entries, and the patches in `experiments/`, use the names on the left. They were changed because a reader could not guess them, or because two classes shared one.
At the same time `metadata`, `placement` and `recovery` were taken out of the package `control`, and `retention` out of `upkeep`. A program on javac's tree API made the edits, and no behaviour changed.
The package `kafka` was not divided.

| Was | Is |
| --- | --- |
| `access.Tokens` | `access.TokenStore` |
| `access.Writes` | `access.WriteAuthorizer` |
| `audit.check.History` | `audit.check.RecordedHistory` |
| `audit.drive.Absences` | `audit.drive.AbsenceScenario` |
| `audit.drive.Access` | `audit.drive.AccessProbe` |
| `audit.drive.Faults` | `audit.drive.ProcessFaults` |
| `audit.drive.KeptSegments` | `audit.drive.KeptSegmentsScenario` |
| `audit.drive.Limits` | `audit.drive.LimitsProbe` |
| `audit.drive.Links` | `audit.drive.LinkRelay` |
| `audit.drive.Login` | `audit.drive.AuditLogin` |
| `audit.drive.Losses` | `audit.drive.LossScenarios` |
| `audit.drive.Operator` | `audit.drive.AuditOperator` |
| `audit.drive.Probe` | `audit.drive.FrontendProbe` |
| `audit.drive.Recovery` | `audit.drive.RecoveryScenario` |
| `audit.drive.Retention` | `audit.drive.RetentionScenario` |
| `audit.drive.Run` | `audit.drive.AuditRun` |
| `audit.drive.Tally` | `audit.drive.KeyOrderChecksum` |
| `bench.check.Tally` | `bench.check.DeliveryTally` |
| `bench.load.Slots` | `bench.load.LoadSlots` |
| `bench.load.Values` | `bench.load.ValueGenerator` |
| `bench.measure.ProcessCounters` | `bench.measure.ProcessUsage` |
| `bench.run.Run` | `bench.run.BenchRun` |
| `bench.system.Batch` | `bench.system.DeliveredBatch` |
| `bench.system.Write` | `bench.system.BenchWrite` |
| `bench.workload.Event` | `bench.workload.WorkloadEvent` |
| `bench.workload.Fields` | `bench.workload.WorkloadFields` |
| `client.Generation` | `client.FlushInterval` |
| `client.Holding` | `client.HeldStream` |
| `client.Holdings` | `client.HeldStreams` |
| `client.Intake` | `client.SubscriptionSet` |
| `client.Opener` | `client.ReaderOpener` |
| `client.Overdrafts` | `client.OversizeQueue` |
| `client.Progress` | `client.WriteProgress` |
| `client.Switchboard` | `client.PageRouter` |
| `client.Ticketing` | `client.TicketedRequest` |
| `control.Duties` | `placement.NodeLifecycle` |
| `control.Greeter` | `control.CatalogDiscovery` |
| `control.Handover` | `placement.LeaderHandover` |
| `control.Herald` | `recovery.RecoveryBroadcaster` |
| `control.Leaderships` | `placement.PreferredLeaders` |
| `control.Lookout` | `recovery.RivalCatalogCheck` |
| `control.Mover` | `control.LayoutChanger` |
| `control.Orders` | `metadata.RequestOrdering` |
| `control.Planner` | `placement.PlacementPlanner` |
| `control.Redater` | `control.DateShifter` |
| `control.Spreader` | `metadata.CatalogSync` |
| `control.Tree` | `metadata.CatalogTree` |
| `control.Twins` | `control.DuplicateNodeCheck` |
| `fanout.Topic` | `fanout.FlowKey` |
| `group.Chores` | `group.PacedTasks` |
| `group.Groups` | `group.GroupRouter` |
| `group.Measurings` | `group.StatusBudget` |
| `group.Orphans` | `group.OrphanSweeper` |
| `group.Passes` | `group.TicketIssuer` |
| `group.Permit` | `group.GroupAuthorizer` |
| `group.Sharing` | `group.StreamAssignor` |
| `group.Unseated` | `group.GroupRecordSummary` |
| `history.Directory` | `history.WindowDirectory` |
| `history.Frames` | `history.ChecksummedFrames` |
| `host.Calculator` | `host.ComputePool` |
| `host.Salvage` | `host.UnreadablePages` |
| `host.real.Places` | `host.real.ConnectionLimit` |
| `http.Bearers` | `http.Authenticator` |
| `http.Excerpts` | `http.JsonPageCache` |
| `http.Hindmost` | `http.LaggingStreamPicker` |
| `http.Place` | `http.ReadPosition` |
| `http.Readout` | `http.ResponsePump` |
| `http.Reception` | `http.RequestDispatcher` |
| `http.Refusals` | `http.HttpErrors` |
| `http.Target` | `http.RequestTarget` |
| `http.Text` | `http.SharedText` |
| `http.Worker` | `http.WorkerRequest` |
| `journal.Place` | `journal.RecordAddress` |
| `journal.Recovery` | `journal.JournalRecovery` |
| `kafka.Cache` | `kafka.BatchCache` |
| `kafka.Complaints` | `kafka.RefusalLog` |
| `kafka.Connection` | `kafka.KafkaConnection` |
| `kafka.Coordinator` | `kafka.KafkaCoordinator` |
| `kafka.Directory` | `kafka.CoordinatorLocator` |
| `kafka.Filler` | `kafka.CacheFiller` |
| `kafka.Handover` | `kafka.ProducerHandover` |
| `kafka.Inflow` | `kafka.ReadThrottle` |
| `kafka.Membership` | `kafka.MembershipRequests` |
| `kafka.Moment` | `kafka.JoinPoint` |
| `kafka.Place` | `kafka.FetchPosition` |
| `kafka.Production` | `kafka.Produce` |
| `kafka.Refusals` | `kafka.KafkaErrors` |
| `kafka.Rooms` | `kafka.ShardSpace` |
| `link.Beat` | `link.TickClock` |
| `link.Patience` | `link.AnswerTimeout` |
| `local.RollCall` | `local.StartupWait` |
| `merge.Openings` | `merge.OpeningPacer` |
| `merge.ReadAhead` | `merge.CreditBudget` |
| `model.Moment` | `model.SearchTime` |
| `monitor.Recent` | `monitor.CachedValue` |
| `monitor.Sighting` | `monitor.HealthSample` |
| `monitor.Ways` | `monitor.ProbeTree` |
| `peer.Reach` | `peer.IsolationCheck` |
| `peer.Waits` | `peer.DeliveryWaits` |
| `proxy.Onward` | `proxy.ForwardQueue` |
| `proxy.Seating` | `proxy.RelayBalancer` |
| `raft.RollCall` | `raft.AbsenceDetector` |
| `raft.Self` | `raft.ReplicaState` |
| `replication.Absences` | `replication.MissingReplicas` |
| `replication.Laziness` | `replication.ApplyDelay` |
| `replication.Processes` | `replication.NodeProcesses` |
| `replication.Surroundings` | `replication.ReplicaEnvironment` |
| `reshape.Grain` | `reshape.SlotGroup` |
| `reshape.Leveller` | `reshape.StreamBalancer` |
| `server.Attendance` | `server.ClientPresence` |
| `server.Errand` | `server.WriteScope` |
| `server.Farewell` | `server.GracefulShutdown` |
| `shard.Admission` | `shard.BatchValidator` |
| `shard.Draft` | `shard.PendingEntry` |
| `shard.Leading` | `shard.LeaderRounds` |
| `shard.Recollection` | `shard.ReceiptLookup` |
| `shard.Tenure` | `shard.LeaderStopwatch` |
| `shard.Timeline` | `shard.StepFunction` |
| `simulation.check.History` | `simulation.check.ClientHistory` |
| `topic.Forgotten` | `topic.EvictedProducers` |
| `topic.Gaps` | `topic.SequenceGaps` |
| `topic.Introductions` | `topic.IntakeRegistration` |
| `topic.Lines` | `topic.StampBarriers` |
| `topic.Peeks` | `topic.ReplicaQueries` |
| `topic.Producers` | `topic.ProducerSequences` |
| `topic.Traces` | `topic.RecordFingerprints` |
| `topic.Unanswered` | `topic.ReusedSequences` |
| `upkeep.Cleaner` | `retention.SegmentCleaner` |
| `upkeep.Growth` | `retention.GrowthForecast` |
| `upkeep.Ledger` | `retention.TrimProposer` |
