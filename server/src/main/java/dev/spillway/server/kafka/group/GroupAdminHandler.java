package dev.spillway.server.kafka.group;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.spillway.server.api.ClientSecurity.Right;
import dev.spillway.server.kafka.wire.ClientSession;
import dev.spillway.server.kafka.wire.Request;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;

/** Answers ListGroups, DescribeGroups and DeleteGroups, which needs the admin right. */
public final class GroupAdminHandler {
  private record TypedGroup(DescribedGroup description, GroupType type) {}

  private final GroupCoordinator coordinator;

  public GroupAdminHandler(GroupCoordinator coordinator) {
    this.coordinator = coordinator;
  }

  /** Lists the groups that this node coordinates; clients ask every node. */
  public CompletableFuture<ListGroupsResponseData> listGroups(Request request) {
    var filter = request.parseBody(ListGroupsRequestData::new);
    return coordinator
        .listGroupIds()
        .thenCompose(ids -> mapGroups(ids, id -> describeGroup(request.getSession(), id)))
        .thenApply(groups -> createListResponse(filter, groups));
  }

  /** A group that could not be loaded fails the list, which would otherwise lack it silently. */
  private static ListGroupsResponseData createListResponse(
      ListGroupsRequestData filter, List<TypedGroup> groups) {
    short unavailableCode = Errors.COORDINATOR_NOT_AVAILABLE.code();
    if (groups.stream().anyMatch(group -> group.description.errorCode() == unavailableCode)) {
      return new ListGroupsResponseData().setErrorCode(unavailableCode);
    }
    return new ListGroupsResponseData()
        .setGroups(
            groups.stream()
                .filter(group -> group.description.errorCode() == Errors.NONE.code())
                .map(GroupAdminHandler::toListedGroup)
                .filter(group -> matchesFilter(filter.statesFilter(), group.groupState()))
                .filter(group -> matchesFilter(filter.typesFilter(), group.groupType()))
                .toList());
  }

  public CompletableFuture<DescribeGroupsResponseData> describeGroups(Request request) {
    List<String> groupIds = request.parseBody(DescribeGroupsRequestData::new).groups();
    Request.checkEntryCount(groupIds.size());
    return mapGroups(
            groupIds,
            id -> describeGroup(request.getSession(), id).thenApply(TypedGroup::description))
        .thenApply(new DescribeGroupsResponseData()::setGroups);
  }

  public CompletableFuture<DeleteGroupsResponseData> deleteGroups(Request request) {
    List<String> groupIds = request.parseBody(DeleteGroupsRequestData::new).groupsNames();
    Request.checkEntryCount(groupIds.size());
    return mapGroups(
            groupIds,
            id ->
                deleteGroup(request, id)
                    .thenApply(
                        e -> new DeletableGroupResult().setGroupId(id).setErrorCode(e.code())))
        .thenApply(
            results -> {
              var collection = new DeletableGroupResultCollection();
              collection.addAll(results);
              return new DeleteGroupsResponseData().setResults(collection);
            });
  }

  private CompletableFuture<TypedGroup> describeGroup(ClientSession session, String groupId) {
    return coordinator.accessGroup(
        session,
        groupId,
        (group, _) ->
            completedFuture(
                new TypedGroup(
                    group.describe(coordinator.getMetadata()).setGroupId(groupId),
                    group.getType())),
        error ->
            new TypedGroup(
                new DescribedGroup().setGroupId(groupId).setErrorCode(error.code()),
                GroupType.UNKNOWN));
  }

  private CompletableFuture<Errors> deleteGroup(Request request, String groupId) {
    if (!request.getSession().getUser().hasRight(Right.ADMIN)) {
      return completedFuture(Errors.GROUP_AUTHORIZATION_FAILED);
    }
    return coordinator.updateGroup(
        request,
        groupId,
        (group, epoch) ->
            group.hasMembers()
                ? completedFuture(Errors.NON_EMPTY_GROUP)
                : coordinator
                    .getStore()
                    .loadGroup(groupId)
                    .thenCompose(stored -> coordinator.getStore().deleteGroup(epoch, stored))
                    .thenApply(deleted -> deleted ? Errors.NONE : Errors.GROUP_ID_NOT_FOUND),
        error -> error);
  }

  private static ListedGroup toListedGroup(TypedGroup typed) {
    DescribedGroup group = typed.description;
    return new ListedGroup()
        .setGroupId(group.groupId())
        .setProtocolType(group.protocolType())
        .setGroupState(group.groupState())
        .setGroupType(typed.type.name().toLowerCase(Locale.ROOT));
  }

  private static boolean matchesFilter(List<String> filter, String value) {
    return filter.isEmpty() || filter.stream().anyMatch(value::equalsIgnoreCase);
  }

  private static <T> CompletableFuture<List<T>> mapGroups(
      List<String> groupIds, Function<String, CompletableFuture<T>> action) {
    List<CompletableFuture<T>> results = groupIds.stream().distinct().map(action).toList();
    return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }
}
