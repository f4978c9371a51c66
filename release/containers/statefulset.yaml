# An example: three secured nodes, in the namespace "braid". docs/orchestrators.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: braid
  namespace: braid
spec:
  clusterIP: None
  # A restarted node becomes ready by catching up, for which its peers must be able to look it up.
  publishNotReadyAddresses: true
  selector: {app: braid}
  ports:
    - {name: native, port: 7400}
    - {name: http, port: 7401}
    - {name: kafka, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: braid
  namespace: braid
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: braid}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: braid
  namespace: braid
spec:
  serviceName: braid
  replicas: 3
  # After several nodes have stopped, none is ready until the others are back.
  podManagementPolicy: Parallel
  # With Parallel, a rolling update may stop a pod while another is down, and ignores the disruption budget.
  # So Kubernetes replaces no pod by itself: delete each once 'braid node safe-to-stop' allows it.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: braid}
  template:
    metadata:
      labels: {app: braid}
    spec:
      securityContext: {runAsNonRoot: true, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: braid}
      containers:
        - name: braid
          image: braid
          imagePullPolicy: IfNotPresent
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: BRAID_CONF_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: BRAID_CONF_ADVERTISE
              value: $(POD).braid.braid.svc:7400
            - name: BRAID_CONF_CLUSTER_FOUNDERS
              value: braid-0.braid.braid.svc:7400,braid-1.braid.braid.svc:7400,braid-2.braid.braid.svc:7400
            - name: BRAID_CONF_CLUSTER_SIZE
              value: "3"
            - name: BRAID_CONF_SECURITY
              value: /etc/braid/security/$(POD).braid.braid.svc
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          # The ports stay closed while a starting node replays its journal.
          startupProbe:
            httpGet: {path: /health, port: 7401, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /health, port: 7401, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /ready, port: 7401, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/braid}
            - {name: braid-0, mountPath: /etc/braid/security/braid-0.braid.braid.svc, readOnly: true}
            - {name: braid-1, mountPath: /etc/braid/security/braid-1.braid.braid.svc, readOnly: true}
            - {name: braid-2, mountPath: /etc/braid/security/braid-2.braid.braid.svc, readOnly: true}
      volumes:
        - {name: braid-0, secret: {secretName: braid-0, defaultMode: 0440}}
        - {name: braid-1, secret: {secretName: braid-1, defaultMode: 0440}}
        - {name: braid-2, secret: {secretName: braid-2, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
