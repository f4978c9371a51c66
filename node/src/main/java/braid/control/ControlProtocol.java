package braid.control;

import braid.wire.Vocabulary;

/** What nodes say to each other about the catalog. Tags 160 to 179. */
public final class ControlProtocol implements Vocabulary.Protocol {}
