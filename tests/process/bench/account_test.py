"""The attribution of samples by bench/account.py, on synthetic output of perf."""

import unittest

from account import count_samples

SAMPLE = ["  7 cpu-clock/period=100000/: ", "\t 1f crpc::detail::EventLoop::poll_once (crpc-ledger)", ""]
EMPTY_POLL = ["  7 syscalls:sys_exit_recvmsg: 0xfffffffffffffff5"]
RECEIVE = ["  7 syscalls:sys_exit_recvmmsg: 0x3"]
SEND = ["  7 syscalls:sys_exit_sendmsg: 0x50"]


class AccountTest(unittest.TestCase):
    def test_sample_between_empty_polls_is_idle(self) -> None:
        other_thread = ["  8 syscalls:sys_exit_recvmmsg: 0x3"]
        self.assertEqual(count_samples(EMPTY_POLL + SAMPLE + other_thread + EMPTY_POLL), {"idle polling": 1})

    def test_same_function_next_to_a_transfer_is_work(self) -> None:
        for before, after in ((RECEIVE, EMPTY_POLL), (EMPTY_POLL, SEND), (RECEIVE, SEND)):
            self.assertEqual(count_samples(before + SAMPLE + after), {"protocol": 1})


if __name__ == "__main__":
    unittest.main()
