metalog_library(simcluster metalog_sim metalog_history metalog_ordering metalog_sequencer metalog_storage metalog_engine
                metalog_relay)
