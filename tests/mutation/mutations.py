"""The seeded bugs."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Mutation:
    name: str
    expected_check: str
    # An expression, or statements that end with ';'. It occurs once in src, in any formatting.
    original: str
    replacement: str
    is_routing: bool = False
    is_replication: bool = False
    # A simulator, or a program *_test, in which case expected_check is the name of a test.
    program: str = "crpc-simulate"


MUTATIONS = [
    Mutation("no-duplicate-check", "at-most-once", "*state++ = SequenceState::kAdmitted;", "++state;"),
    Mutation("non-sticky-refusal", "not-executed",
             "++statistics_.calls_refused; replies_.repeat_answer(sequence);",
             "replies_.repeat_answer(sequence); state = SequenceState::kUnseen;"),
    Mutation("reused-connection-id", "connection-id", "objects_.emplace_back();",
             "objects_.emplace_back(); base_ = 0;"),
    Mutation("repeated-nonce", "nonce", "channel_->next_packet_number++",
             "index == 0 ? channel_->next_packet_number++ : channel_->next_packet_number - 1"),
    Mutation("missed-deadline", "deadline", "min_deadline_ = std::min(min_deadline_, call.deadline);", ""),
    Mutation("reply-to-wrong-sequence", "own-response", "success.payload = answer.get_payload();",
             "if (success.payload.empty()) success.payload = answer.get_payload();"),
    Mutation("ack-before-answer", "ack", "connection_->side_table.unreported_entries.empty()", "true"),
    Mutation("ack-before-held-answer", "ack", "return !empty() && entries_.front().call_count == 0;",
             "return !empty();"),
    Mutation("acknowledgement-at-pending", "acknowledgement", "next->was_held || next->request",
             "next->request != nullptr"),
    # Slots and credits.
    Mutation("leaked-credit", "leak", "if (call.transfer) transfers_.release_credits(call);", ""),
    Mutation("ignored-credit-limit", "credits",
             "1 + transfer.shared_credit_count + calls_.count_free_shared_credits(call)", "64U"),
    Mutation("ignored-slot-limit", "slots", "session.usage.slot_count >= session.slot_limit", "false"),
    Mutation("allowance-without-credits", "credits", "1 + calls_.count_free_shared_credits(call)", "64U"),
    Mutation("credits-freed-in-flight", "slots|credits",
             "call.transfer && call.transfer->unsettled_range_count > 0",
             "call.transfer &&"
             " (transfers_.release_credits(call), call.transfer->unsettled_range_count > 0)"),
    # The watermark and the window.
    Mutation("watermark-passes-open-call", "watermark",
             "calls[sequence % kPageCalls].state == CallState::kDone",
             "calls[sequence % kPageCalls].state >= CallState::kDetached"),
    Mutation("watermark-moves-back", "at-most-once", "watermark > watermark_", "watermark != watermark_"),
    Mutation("watermark-frees-open-block", "ack", "blocks_.front().end_sequence <= watermark",
             "blocks_.front().first_sequence < watermark"),
    Mutation("ignored-window", "window", "calls_.count_free_sequences() > 1", "true"),
    # The side table.
    Mutation("release-of-next-call", "release", "if (!handle_answer(sequence, answer, now)) return;",
             "if (!handle_answer(sequence, answer, now)) return; ++sequence;"),
    Mutation("lost-release", "leak", "sequences_.push_back(item.range);", ""),
    Mutation("released-push-forgotten", "at-most-once|outcome|not-executed",
             "state = SequenceState::kAdmitted;", ""),
    Mutation("outcome-sent-once", "liveness", "table.sent_outcomes.push_back(entry);", ""),
    # Repacking for a smaller datagram size.
    Mutation("repacked-with-new-sequence", "identity", "start_push(detach_call(sequence, true))",
             "[&] { DetachedCall& pushed = detach_call(sequence, true);"
             " calls_.release_sequence(pushed);"
             " pushed.SetHook<SequenceTag>::unlink(); start_push(pushed); }()"),
    Mutation("repacked-response-forgotten", "watermark", "frame.is_in_window == 0", "true"),
    # Names and routes.
    Mutation("forgotten-service-name", "right-shard", "service_name != service_name_", "false",
             is_routing=True),
    Mutation("no-lookup-after-answer", "right-shard", "check_lookup(*state, address, now)", "true",
             is_routing=True),
    Mutation("failed-lookup-confirms", "right-shard", "lookup.has_succeeded", "lookup.has_ended",
             is_routing=True),
    Mutation("resolution-becomes-refusal", "not-executed",
             "resolution.status != Status::kCancelled || resolution.execution != Execution::kNotExecuted",
             "false", is_routing=True),
]
