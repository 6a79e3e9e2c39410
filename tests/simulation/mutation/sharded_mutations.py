"""The seeded bugs of a sharded session: opening, resolving and releasing a connection."""

from mutations import Mutation
from replica_mutations import expect_violation


def expect_session_test_failure(name: str, test_name: str, original: str, replacement: str) -> Mutation:
    return Mutation(name, test_name, original, replacement, program="sharded_test")


SHARDED_MUTATIONS = [
    # The checker first meets the earlier effect, whose result the caller did not get.
    expect_violation("repeat-without-resolution", "but the history gives",
                     "retained_calls_.add_unresolved_call(connection_id, call);",
                     "if (!call.is_completed) return retained_calls_.add_repeated_call(call);"
                     "retained_calls_.add_unresolved_call(connection_id, call);"),
    expect_violation("calls-before-opening", "has no true outcome",
                     "exchange->set_admission_paused(true);", ""),
    expect_violation("outcome-of-another-call", "but the history gives|was applied|damaged response",
                     "calls[index].sequence", "calls[calls.size() - 1 - index].sequence"),
    expect_session_test_failure("release-before-resolution", "CommittedCallGetsItsResultFromTheNewPrimary",
                                "retained_calls_.has_unresolved_calls(id)", "false"),
    expect_session_test_failure("no-stall-detection", "CommittedCallGetsItsResultFromTheNewPrimary",
                                "submit_time <= horizon - min_age", "false"),
    expect_session_test_failure("old-call-is-a-stall", "OldBacklogThatProgressesCausesNoWatch",
                                "submit_time == previous_time", "true"),
    expect_session_test_failure("any-replica-gives-reason",
                                "CallBehindALongCommandIsNotReportedWithTheOldPrimarysReason",
                                "!requires_silence || listener.is_primary_silent()", "true"),
    expect_session_test_failure("resolution-request-too-large", "ResolutionsFitTheClientsMaxMessageBytes",
                                "compute_max_resolved_calls(max_bytes)", "kMaxCallsPerResolution"),
    expect_session_test_failure("resolution-response-too-large", "ResolutionsFitTheClientsMaxMessageBytes",
                                "queued_call.max_response_bytes", "UINT32_MAX"),
    expect_session_test_failure("full-queue-blocks-search",
                                "CallsThatFillTheEndpointsQueueDoNotBlockTheSearchForTheirPrimary",
                                "may_pass && error->status == Status::kQueueFull", "false"),
    expect_session_test_failure("no-refresh", "ClientWithCallsOutlivesAllOfItsSeeds",
                                "locator_->record_opening(*response)", "void()"),
    expect_session_test_failure("paused-flow-is-busy", "LossDuringAnOutageDoesNotSlowTheBacklog",
                                "peer_.queued_count == 0 || !exchange_.has_room()",
                                "peer_.queued_count == 0"),
]
