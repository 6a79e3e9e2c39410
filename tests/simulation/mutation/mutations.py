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
    Mutation("acknowledgement-at-pending", "acknowledgement",
             "next->was_held || next->running_call == nullptr", "next->running_call == nullptr"),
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
    Mutation("forgotten-service-name", "right-shard",
             "find_or_create_peer(server, options.service_name, options.connection_index,"
             " session->follows_redirects, session->key_scope)",
             'find_or_create_peer(server, "", options.connection_index, session->follows_redirects,'
             " session->key_scope)",
             is_routing=True),
    Mutation("resolution-becomes-refusal", "not-executed",
             "resolution.status != Status::kCancelled || resolution.execution != Execution::kNotExecuted",
             "false", is_routing=True),
    # Bugs that took a million seeds to find. A seed does not keep its states when the protocol changes.
    Mutation("unlimited-probe-timeout", "ProbeOfALostRequestPrecedesTheIdleTimeout",
             "max_probe_timeout_ = timeout;", "", program="core_test"),
    Mutation("early-response-expiry", "IsNeverBeforeTheDeadlineOfTheClient",
             "std::max<Duration>((deadline - arrival_time) / 8, std::chrono::microseconds(2))",
             "(deadline - arrival_time) / 8", program="core_test"),
    Mutation("drain-misses-lost-request", "ClientWhoseRequestIsAlwaysLostIsNeverSilentFor100Milliseconds",
             "is_retiring && link_->exchange.has_unanswered_request()", "false", program="path_test"),
    Mutation("unlimited-ack-gap", "GapOfCallsWithoutADeadlineIsAtMostOneSecond",
             "std::clamp(sample.max_wait, Duration(1), kMaxGap)", "std::max(sample.max_wait, Duration(1))",
             program="core_test"),
    Mutation("held-reply-discards-answers", "ReplyWithAnEarlierDatagramIsNotHeld", "must_send_ = true;", "",
             program="core_test"),
    # Keys and handshakes.
    Mutation("dropped-key-stays-valid", "RetiredKeyStopsWorkingAndRunningCallFinishes",
             "key_id && key_ring.has_key(*key_id)", "key_id.has_value()", program="security_test"),
    Mutation("unverified-client-proof", "DroppedKeyRunsNoCallUntilAnotherIsProvenForThisConnection",
             "key_ring.verify_key_proof(candidate.key_id, channel.keys, Role::kServer, candidate.tag)",
             "key_ring.has_key(candidate.key_id)", program="security_test"),
    Mutation("unverified-server-proof", "ClientRejectsItsOwnProofFromTheServer",
             "key_ring_.verify_key_proof(proof->key_id, channel_.keys, Role::kClient, proof->tag)",
             "key_ring_.has_key(proof->key_id)", program="security_test"),
    Mutation("call-overtakes-key-offer", "NoCallKeepsTheOldIdentityAfterAnyLossOrOverlappingChanges",
             "follows_missing_key_offer(*connection, header, packet.packet_number)", "false",
             program="security_test"),
    Mutation("overlapping-key-offers", "NoCallKeepsTheOldIdentityAfterAnyLossOrOverlappingChanges",
             "state_ == State::kOffered", "false", program="security_test"),
    Mutation("call-before-server-proof", "ClientThatDropsItsKeySendsNoCallToAServerWithoutTheNewOne",
             "!key_ring_.has_key(channel_.key_id, scope_)", "false", program="security_test"),
    Mutation("replays-need-no-token", "ReplayedHellosAreBoundedAndEvictNoClient",
             "queue_.size() + connections_.get_unconfirmed_count() < kMaxHandshakesWithoutToken", "true",
             program="security_test"),
]
