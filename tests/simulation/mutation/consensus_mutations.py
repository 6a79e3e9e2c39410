"""The seeded bugs of the agreement protocol. Each misreads or omits one rule of docs/agreement.md."""

from mutations import Mutation

LOSS = "lost-entry|changed-entry|minority"
# An expression that is true, and ends the primary's change of members, even during a move.
END_CHANGE = ("[&] { ShardRecord settled = *records_.get_record(); settled.next_members = {};"
              " primary_->update_record(settled); return true; }()")


def expect_violation(name: str, expected_check: str, original: str, replacement: str) -> Mutation:
    return Mutation(name, expected_check, original, replacement, program="crpc-simulate-consensus")


def expect_test_failure(name: str, test_name: str, original: str, replacement: str) -> Mutation:
    """For a bug that random faults find in fewer than one of 5,000 seeds."""
    return Mutation(name, test_name, original, replacement, program="consensus_test")


CONSENSUS_MUTATIONS = [
    # The store.
    expect_violation("reply-is-swap-outcome", LOSS, "!records_.handle_reply(id, reply)",
                     "!records_.handle_reply(id, reply) &&"
                     f" !(primary_ && reply.error.empty() && {END_CHANGE})"),
    expect_violation("timeout-is-swap-outcome", LOSS, "!records_.handle_reply(id, reply)",
                     "!records_.handle_reply(id, reply) &&"
                     f" !(primary_ && !reply.error.empty() && {END_CHANGE})"),
    expect_violation("swap-compares-epoch", LOSS + "|liveness", "request.expected == *position",
                     "request.expected && request.expected->epoch == position->epoch"),
    expect_test_failure("swap-on-fresh-revision", "DeposedPrimaryChangesNoMembers",
                        "learn_version(get_version(record), record.primary.id);",
                        "if (primary_ && record.epoch > process_.get_epoch()) {"
                        " return primary_->update_record(record); }"
                        " learn_version(get_version(record), record.primary.id);"),
    expect_test_failure("primary-ignores-record", "DeposedPrimaryChangesNoMembers",
                        "learn_version(get_version(record), record.primary.id);",
                        "if (!primary_) learn_version(get_version(record), record.primary.id);"),
    expect_violation("backup-never-reads-record", "liveness",
                     "read_time_ && process_.now - *read_time_ < interval",
                     "read_time_ && (process_.now - *read_time_ < interval ||"
                     " (process_.primary_address && process_.primary_id != process_.self.id))"),
    expect_test_failure("creation-over-old-data", "StoreRestoredToItsFirstRecordCreatesNoShard",
                        "!accept_header(message->header)",
                        "!accept_header(message->header) && !(message->header.version.epoch == 0 &&"
                        " std::holds_alternative<VoteRequest>(message->body) &&"
                        " (process_.version = {}, true))"),
    expect_test_failure("creation-vote-not-revoked", "LateCreationLandsOnNoProcessThatHasStoppedGracefully",
                        "!election_.may_become_first_member()", "true"),
    expect_test_failure("revoked-vote-creates-shard", "CreationUsesNoVoteThatWasRevoked",
                        "vote->version != get_version(record)", "false"),
    # Commits and queries.
    expect_test_failure("commit-of-earlier-epoch", "EntryOfAnEarlierEpochDoesNotCommitByCounting",
                        "quorum_index >= first_index_", "true"),
    expect_violation("query-without-round", "stale-query", "std::max(process_.confirmed_round, quorum_round)",
                     "process_.round"),
    expect_violation("query-before-own-entry", "stale-query",
                     "process_.log.get_applied_index() >= first_index_", "true"),
    expect_violation("ack-by-address", LOSS, "peers_.find_by_id(counted.id)",
                     "peers_.find_by_address(counted.address)"),
    expect_violation("earlier-epoch-accepted", LOSS, "header.version.epoch == process_.get_epoch()", "true"),
    expect_violation("no-log-matching", LOSS, "!contains(previous)",
                     "previous.index > get_last_index() || previous.index < get_base().index"),
    # Takeover.
    expect_violation("longest-log-adopted", LOSS, "position > best_position",
                     "position.index > best_position.index"),
    expect_violation("seal-of-one-member", LOSS, "is_takeover_quorum(record_, sealed, list_short_logs())",
                     "!sealed.empty()"),
    expect_violation("member-by-address", LOSS, "contains_member(processes, member.id)",
                     "std::ranges::count(processes, member.address, &Member::address) > 0"),
    expect_test_failure("own-pause-is-silence", "OwnPauseIsNotSilence",
                        "std::clamp<Duration>(now - poll_time_, Duration(0), 2 * tick_interval)",
                        "now - poll_time_"),
    expect_test_failure("slow-successor-hands-over", "SlownessThatEveryPrimaryHasCausesOneHandoverPerMinute",
                        "heartbeat.is_slow", "false"),
    # Changes of members.
    expect_violation("no-joint-quorum", LOSS,
                     "get_quorum_value(process_.get_countable_index(), get_match_index)",
                     "get_set_value(record_.members, process_.get_countable_index(), get_match_index)"),
    expect_test_failure("query-on-old-members", "QueryNeedsBothSetsUntilTheSwapIsKnown",
                        "quorum_time_ = std::max(quorum_time_, response_time);",
                        "quorum_time_ = std::max(quorum_time_, response_time);"
                        " process_.confirmed_round = std::max(process_.confirmed_round, get_majority_value("
                        "membership_.get_record().members, [&](const Member& member) -> std::uint64_t {"
                        " const PeerReplicator* peer = peers_.find_by_id(member.id);"
                        " return peer ? peer->get_report().round : process_.round; }));"),
    expect_violation("swap-before-catch-up", LOSS, "get_new_members_index() >= get_required_index()", "true"),
    expect_violation("change-ignores-adopted-log", LOSS,
                     "std::max(process_.log.get_commit_index(), joint_index_)",
                     "process_.log.get_commit_index()"),
    expect_violation("sent-swap-abandoned", LOSS, "phase_ == Phase::kJoint", "is_changing()"),
    expect_test_failure("change-never-abandoned", "ChangeThatWaitsForAJoinerIsAbandoned",
                        "phase_ == Phase::kJoint", "false"),
    expect_violation("change-needs-own-commit", "liveness", "!choose_change()",
                     "!choose_change() ||"
                     " process_.log.get_position(process_.log.get_commit_index()).epoch < record_.epoch"),
    expect_violation("removed-primary-counts", LOSS, "counted.id == process_.self.id",
                     "counted.id == process_.self.id ||"
                     " (&counted == &members[0] && !contains_member(members, process_.self.id))"),
    expect_violation("second-member-leaves", "leave", "membership_.is_member_current(other)", "true"),
    # Moves.
    expect_violation("move-in-one-swap", LOSS, "std::ranges::any_of(record_.members, may_still_run)",
                     "false"),
    expect_test_failure("takeover-ignores-next-members", "RolledBackStoreAllowsNoTakeoverByReplacedMembers",
                        "has_quorum(record.next_members, {})", "true"),
    expect_test_failure("move-raises-epoch-by-one", "LateTakeoverOnARecordFromBeforeTheMoveCreatesNoPrimary",
                        "replacement.epoch += kMoveEpochGap;", "++replacement.epoch;"),
    expect_test_failure("cancelled-move-finishes", "CancelledMoveStartsAgainInANewEpoch",
                        "phase_ == Phase::kSwapSent && is_moving(record)", "false"),
    expect_test_failure("finished-move-is-cancelled", "MoveThatMayHaveFinishedIsNotCancelled",
                        "phase_ == Phase::kSwapSent && is_moving(record)", "false"),
    expect_test_failure("erased-record-is-outcome", "RecordThatARollbackHasErasedIsNotTheOutcomeOfTheSwap",
                        "phase_ == Phase::kSwapSent && is_moving(record)", "false"),
    expect_test_failure("move-right-after-crash", "NoMoveStartsRightAfterAMemberHasCrashed",
                        "process_.confirmed_round >= joint_round_", "true"),
    expect_test_failure("move-cancelled-at-once", "JoinerWithASlowDiskNeedsOneEpoch",
                        "peer != nullptr && peer->is_responding() ? kMaxMoveTimeouts : 1", "1"),
    expect_test_failure("member-leaves-during-move", "NoMemberLeavesWhileTheRecordNamesNextMembers",
                        "membership_.has_pending_members() || process_.leave_state == LeaveState::kPermitted",
                        "membership_.is_changing() || process_.leave_state == LeaveState::kPermitted"),
    # Snapshots.
    expect_violation("snapshot-only-from-backup", "liveness",
                     "start_job(task, process_.self, commit_index, {.is_fallback = is_fallback});",
                     "return;"),
    expect_violation("joiner-clears-its-log", LOSS, "process_.primary_id = request.header.sender.id;",
                     "if (!process_.primary_address && !is_member() && process_.storage &&"
                     " process_.log.get_commit_index() == 0) { process_.storage->start_checkpoint();"
                     " process_.log.install_snapshot({}, 0, false); }"
                     " process_.primary_id = request.header.sender.id;"),
    expect_test_failure("best-log-gives-up-state", "HolderOfTheBestLogKeepsItsStateAndTakesOver",
                        "snapshot_receiver_.match_log(chunk);", ""),
    expect_violation("ack-without-state", LOSS, "process_.state == StateCondition::kMissing", "false"),
    expect_test_failure("discarded-state-kept", "ProcessThatReturnsAfterARecoveryDropsTheDiscardedUpdates",
                        "common_index_ < report_.commit_index", "false"),
    # Disks.
    expect_test_failure("epoch-not-durable", "SealSurvivesAPowerLoss",
                        "storage->save_epoch(shard, version.epoch)", "storage->save_epoch(shard, 1)"),
    expect_violation("primary-counts-unsynced", LOSS,
                     "get_quorum_value(process_.get_countable_index(), get_match_index)",
                     "get_quorum_value(process_.log.get_last_index(), get_match_index)"),
    expect_violation("backup-acks-unsynced", LOSS,
                     "std::min(report.received_index, process_.get_countable_index())",
                     "report.received_index"),
    expect_violation("cold-start-on-two-disks", LOSS, "held_count == count_members(members)", "true"),
    expect_test_failure("cold-start-on-old-backups", "DirectoriesFromBeforeTheRecordAllowNoColdStart",
                        "is_trusted && !is_recovery", "false"),
    expect_violation("cold-start-on-copies", LOSS, "unverified_count > 1", "false"),
    expect_violation("no-cold-start-on-one-copy", "liveness", "unverified_count > 1", "unverified_count > 0"),
    expect_test_failure("cold-start-on-two-old-snapshots", "TwoOldSnapshotsAllowNoColdStart",
                        "is_copy || is_short", "is_copy"),
    expect_test_failure("running-member-is-outdated", "ShortLogOfARunningMemberIsNotOutdated",
                        "process.id != members[*slot].id", "true"),
    expect_violation("restored-record-is-used", LOSS + "|two-primaries",
                     "restored_store_id_ = record->store_id;", ""),
    expect_test_failure("restored-record-changes-members", "DeposedPrimaryAddsNoMemberOnARestoredRecord",
                        "record->store_id != reply.store_id && record->epoch == record_->epoch", "false"),
    expect_test_failure("recovery-epoch-repeats",
                        "RepeatedRecoveryOfOneBackupHasAnotherEpochEvenAtTheSameTime",
                        "random_() % (Epoch{1} << (kRecoveryGenerationShift - 1))", "0"),
    expect_test_failure("recovery-ignores-time", "ReplicaOfADiscardedRecoveryGetsASnapshot",
                        "std::max(unix_seconds, get_recovery_generation(known_epoch) + 1)",
                        "get_recovery_generation(known_epoch) + 1"),
    expect_test_failure("moved-shard-stays-hidden", "RestartedFormerMemberLeadsTheToolToThePrimary",
                        "!is_store_outdated() || !stored_record_", "true"),
    expect_test_failure("recovery-undoes-replace", "RecoveryUndoesNoReplacementAfterTheProposal",
                        "stored->addresses != plan.stored_addresses", "false"),
    expect_test_failure("recovery-keeps-rejected-entries",
                        "RecoveryDiscardsWhatALaterPrimaryMayHaveRejected/1",
                        "recovery_.discard_entries(record.epoch);", ""),
    expect_test_failure("shard-count-changes", "DirectoryRejectsAnotherShardCount",
                        "stored_shard_count_ != options.shard_count", "false"),
    expect_test_failure("recovery-loses-to-late-swap", "RecoveryOutlastsALateSwapOnTheRestoredRecord",
                        "recovery_.handle_tick();", ""),
    expect_test_failure("cold-start-without-vote", "SlowColdStartIsNotInterruptedByAnother",
                        "!response.agrees", "false"),
    expect_violation("only-members-take-over", "liveness", "may_take_over(*record, process_.self)",
                     "contains_member(record->members, process_.self.id)"),
]
