package io.sagaledger.simulator.fault;

import io.sagaledger.simulator.cluster.SimulatedNode;
import java.util.function.Function;

/** A kind of fault. {@code injector} starts it at or around a node, and returns the action that ends it. */
record Fault(String name, Function<SimulatedNode, Runnable> injector) {}
