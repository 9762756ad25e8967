package dev.spillway.dataflow.routing;

import dev.spillway.log.state.command.Stall;
import java.util.List;
import java.util.Map;

/**
 * The state of one node's router.
 *
 * @param workerCount connected short-lived workers, without the resident executors
 * @param isReshaped whether the burst plan is in effect: workers are connected or starting
 * @param backlogMillis estimated time to compute all committed input that has no partial yet
 * @param backlogMillisByTableId the same for one table, which shares the executors with the others
 * @param backlogRecordCount committed records that have no partial yet
 * @param millisPerRecordByTableId what each further record adds to {@code backlogMillis}
 * @param readyResidentCount resident executors that are connected and warmed up
 * @param demandCores cores that the current arrival rate needs
 * @param stalls the views that wait for their executors. Their input is in no backlog time
 */
public record RouterStatus(
    int workerCount,
    boolean isReshaped,
    long backlogMillis,
    Map<Integer, Long> backlogMillisByTableId,
    long backlogRecordCount,
    Map<Integer, Double> millisPerRecordByTableId,
    int readyResidentCount,
    double demandCores,
    List<Stall> stalls) {}
