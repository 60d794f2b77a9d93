// Each prints its figures, one to a line, and aborts on a wrong answer.
#pragma once

#include "rig.h"
#include "workload.h"

namespace metalog::bench {

// As a primary does for each record: looks its ID up, finds its tag's last record, and adds it.
void measure_load(Rig& rig, const Workload& workload);
void measure_restart(Rig& rig);
// These run after a restart, so nothing is cached.
void measure_new_keys(Rig& rig, const Workload& workload);
void measure_cold_reads(Rig& rig, const Workload& workload);
void measure_long_tag(Rig& rig);

}  // namespace metalog::bench
