package io.livemirror.sql.logical;

import io.livemirror.execution.plan.WindowFrame;

/** A window function, or an aggregate over a window if {@code isAggregate}. */
public record WindowInvocation(AggregateInvocation call, boolean isAggregate, WindowFrame frame) {}
