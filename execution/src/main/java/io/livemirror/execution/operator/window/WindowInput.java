package io.livemirror.execution.operator.window;

import io.livemirror.core.type.DataType;
import io.livemirror.execution.operator.OperatorContext;
import io.livemirror.execution.plan.SortKey;
import java.util.List;

/** The rows that window calls are evaluated on, with what describes them. */
record WindowInput(WindowRows rows, List<DataType> types, List<SortKey> orderKeys, OperatorContext context) {}
