/**
 * Runs a node's jobs on executors. Start at {@link dev.spillway.dataflow.routing.Router}, which
 * creates the other parts and drives them from one tick. Everything runs on the main loop.
 *
 * <p>A <em>job</em> is a set of input chunks. It is cut into <em>tasks</em>, and each execution of
 * a task is an <em>attempt</em>. The invariant is that exactly one result is accepted for each
 * record, which {@code TaskTracker} alone ensures. All other decisions affect only the delay.
 *
 * <p>The classes that a task passes, in order:
 *
 * <ol>
 *   <li>{@code JobQueue} orders the jobs, and {@code Dispatcher} takes them through these steps.
 *   <li>{@code TaskSizing} decides when to cut a task, and how large.
 *   <li>{@code ExecutorSelector} chooses a {@code RemoteExecutor} by its {@code FinishPredictor}.
 *       If none is free, {@code WorkerBorrower} asks other routers' workers.
 *   <li>{@code StragglerMonitor} queues another attempt if the first is late.
 *   <li>{@code ExecutorSupervisor} receives the result, or notices that the executor is lost.
 * </ol>
 *
 * <p>Each subpackage uses only earlier ones: {@code task} holds the work, {@code executor} the
 * executors, {@code isolation} keeps a failing UDF from delaying other views, {@code scaling}
 * starts and retires workers, and {@code scheduling} assigns tasks to executors.
 */
package dev.spillway.dataflow.routing;
