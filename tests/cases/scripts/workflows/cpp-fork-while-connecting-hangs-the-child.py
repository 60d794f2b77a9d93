"""A C++ program starts its Client's first append, and forks within 3 ms, up to 1,000 times. Each child must
be told the tail, over TLS and by a host name. --control: the append ends before the fork.
"""

import os

from kit.callers import compiled
from kit.case import CONTROL, finish, must_run
from kit.local import give_a_secret, run_metalog, small_cluster

SOURCE = r"""
#include <sys/wait.h>
#include <unistd.h>
#include <iostream>
#include "metalog/client.h"
using namespace metalog::client;
using namespace std::chrono_literals;
int status_of_child() {
  int status = 0;
  wait(&status);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
int try_once(char** argv, int pause_us) {
  Client client({.endpoints = {argv[1]}, .token = argv[2], .ca_file = argv[3], .timeout = 5s});
  const auto appended = client.append_async(Append{.tag = "started"});
  argv[4] ? appended.wait() : void(usleep(pause_us));
  if (fork() != 0) return status_of_child();
  alarm(20);
  _exit(client.tail() || client.tail() ? 0 : 1);
}
int main(int, char** argv) {
  const auto end = std::chrono::steady_clock::now() + 20s;
  int forks = 0, status = 0;
  while (status == 0 && ++forks < 1000 && std::chrono::steady_clock::now() < end) {
    if (fork() == 0) _exit(try_once(argv, forks * 37 % (forks % 2 ? 400 : 3000)));
    status = status_of_child();
  }
  const char* fates[] = {"was answered", "timed out twice", "hung for 20 s"};
  std::cout << "child " << forks << ' ' << fates[status];
}
"""
with small_cluster(engines=1) as c:
    program, token, ca = compiled(c.dir, SOURCE), give_a_secret(c)("--all"), os.path.join(c.dir, "ca.pem")
    with open(ca, "w") as file:
        file.write(run_metalog("ca", "--config", os.path.join(c.dir, "cluster.toml")).stdout)
    address = c.nodes("engine")[0]["address"]
    ways = {"TLS": "tls://" + address, "a name": address.replace("127.0.0.1", "localhost")}
    saw = {way: must_run(program, to, token, ca, *["wait"] * CONTROL) for way, to in ways.items()}
    finish([(way, seen.endswith("was answered"), seen) for way, seen in saw.items()])
