# Short runs of the fault tests. docs/testing/checking.md describes the long ones.
function(fault_test name script)
  add_test(NAME Faults.${name}
    COMMAND ${METALOG_NETWORK_LAUNCHER} /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${script}
      --binary $<TARGET_FILE:metalog> ${ARGN})
  set_tests_properties(Faults.${name} PROPERTIES
    LABELS faults TIMEOUT 900 PROCESSORS 3 COST 150 ${METALOG_NETWORK_PROPERTIES})
endfunction()

set(short --rate 1500 --keep 3000 --longest 1.5)
fault_test(EveryProcessIsKilledUnderLoad kill_everything.py)
fault_test(Random random_faults.py ${short} --seed 1 --seconds 15)
set(power_cuts ${short} --seconds 10 --wide 1 --only power_loss kill)
fault_test(PowerCuts random_faults.py ${power_cuts} --seed 3)
set(two_failures ${short} --seconds 12 --f 2 --sequencers 5 --storage 5 --relays 2 --engines 2)
fault_test(RandomWithTwoFailuresAndRelays random_faults.py ${two_failures} --seed 2 --no-erase)
# A purge closes segments and stops their recycling, so a run with erasures can hide other faults.
fault_test(PowerCutsWithoutErasing random_faults.py ${power_cuts} --seed 4 --no-erase)
fault_test(ErasingWithTwoFailuresAndRelays random_faults.py ${two_failures} --seed 5)
fault_test(Workflows workflow_faults.py ${short} --seed 6 --seconds 8)
fault_test(StateQueuesAndLocks object_faults.py --longest 1.5 --seed 7 --seconds 8)
