"""The faults, each as a short story that leaves the cluster whole again.

A story notes whom it hit and how, which is all that the checker may excuse a rerun by:
`gone` (the process ended, or outstayed the grace), `drained`, `stalled`, `cut` (off the network, or some of it),
`disk`, or `coordinator`.
"""

import time


class Faults:
    def __init__(self, machines, random, victim, active):
        self.machines, self.random, self.victim, self.active = machines, random, victim, active
        self.peers = [worker for worker in machines.workers if worker != victim]
        self.hits = []
        self.confirmed = True

    def _hit(self, how, nodes, act):
        before = time.time()
        for node in nodes:
            act(node)
        self.hits += [{"how": how, "node": node, "from": before, "at": time.time()} for node in nodes]

    def _wait(self, low, high=None):
        time.sleep(self.random.uniform(low, high or low))

    def _both_ways(self, node, others):
        return [pair for other in others if other != node for pair in [(node, other), (other, node)]]

    def _isolation(self, node):
        return self._both_ways(node, [*self.machines.nodes, "store", "client"])

    def _cut(self, how, nodes, pairs):
        self._hit(how, nodes, lambda _: self.machines.cut(pairs))

    def _heal(self):
        self.confirmed &= self.machines.heal() > 0

    def _crash(self, how, nodes, seconds, meanwhile=lambda node: None):
        self._hit(how, nodes, self.machines.kill)
        self._wait(*seconds)
        for node in nodes:
            meanwhile(node)
            self.machines.start(node)

    def _pause(self, how, node, *seconds):
        self._hit(how, [node], self.machines.pause)
        self._wait(*seconds)
        self.machines.resume(node)
        if how == "stalled":  # A stall forbids a speculative attempt, but not of a task that began well after it.
            self.hits[-1]["felt_until"] = time.time() + 5

    def worker_killed(self):
        self._crash("gone", [self.victim], (0, 2))

    def worker_back_with_empty_disk(self):
        self._crash("gone", [self.victim], (0, 1), self.machines.wipe_disk)

    def worker_back_with_old_disk(self):
        self.machines.save_disk(self.victim)
        self._wait(0.2)
        self._crash("gone", [self.victim], (0, 1), self.machines.restore_disk)

    def all_workers_killed(self):
        self._crash("gone", self.machines.workers, (3, 6))

    def host_vanishes(self):
        self._cut("cut", [self.victim], self._isolation(self.victim))
        self._crash("gone", [self.victim], (8, 12), lambda _: self._heal())

    def worker_drained(self):
        self._hit("drained", [self.victim], self.machines.terminate)
        while self.machines.alive(self.victim):
            self._wait(0.1)
        self.machines.start(self.victim)

    def drain_cut_short(self):
        self._hit("drained", [self.victim], self.machines.terminate)
        self._wait(0.01, 0.15)
        self._crash("gone", [self.victim], (0, 1))

    def worker_stalled_20s(self):
        self._pause("stalled", self.victim, 20)

    def worker_wakes_after_the_grace(self):
        self._pause("gone", self.victim, 47, 50)

    def worker_cut_off_20s(self):
        self._cut("cut", [self.victim], self._isolation(self.victim))
        self._wait(20)
        self._heal()

    def worker_cut_one_way(self):
        self._cut("cut", [self.victim], self._isolation(self.victim)[self.random.randrange(2) :: 2])
        self._wait(4, 10)
        self._heal()

    def worker_cut_from_some_peers(self):
        peers = self.random.sample(self.peers, 2)
        self._cut(
            "cut", [self.victim, *peers], [pair for peer in peers for pair in self._both_ways(self.victim, [peer])]
        )
        self._wait(6, 14)
        self._heal()

    def worker_cut_from_coordinators(self):
        self._cut("cut", [self.victim], self._both_ways(self.victim, self.machines.coordinators))
        self._wait(4, 10)
        self._heal()

    def shuffle_files_damaged(self):
        def damage(node):
            self.confirmed = self.machines.damage_disk(node, self.random) > 0

        self._hit("disk", [self.victim], damage)

    def disk_full(self):
        self._hit("disk", [self.victim], self.machines.fill_disk)
        self._wait(3, 6)
        self.machines.free_disk(self.victim)

    def coordinator_killed(self):
        self._crash("coordinator", [self.active], (0, 3))

    def both_coordinators_killed(self):
        self._crash("coordinator", self.machines.coordinators, (1, 6))

    def coordinator_paused(self):
        self._pause("coordinator", self.active, 5, 13)

    def coordinator_cut_off(self):
        self._cut("coordinator", [self.active], self._isolation(self.active))
        self._wait(5, 13)
        self._heal()

    def coordinator_cut_from_workers(self):
        self._cut("cut", self.machines.workers, self._both_ways(self.active, self.machines.workers))
        self._wait(5, 15)
        self._heal()

    def coordinator_deaf_to_store(self):
        """Its writes may land, but it does not learn that they did. Workers and clients still reach it."""
        self._cut("coordinator", [self.active], [("store", self.active)])
        self._wait(5, 13)
        self._heal()

    def coordinator_and_worker_killed(self):
        self._hit("gone", [self.victim], self.machines.kill)
        self._crash("coordinator", [self.active], (0, 2))
        self.machines.start(self.victim)

    def everything_killed(self):
        self._hit("gone", self.machines.workers, self.machines.kill)
        self._crash("coordinator", self.machines.coordinators, (0, 2))
        for worker in self.machines.workers:
            self.machines.start(worker)

    def losses_during_recovery(self):
        first, second, third = self.random.sample(self.peers, 3)
        self._cut("cut", [first], self._isolation(first))
        self._crash("gone", [self.victim], (0.1, 0.5))
        self._pause("stalled", third, 1, 4)
        self._crash("gone", [second], (0.1, 0.5))
        self._pause("coordinator", self.active, 1, 8)
        self._heal()


STORIES = [name for name in vars(Faults) if not name.startswith("_")]
