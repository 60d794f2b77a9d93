metalog_test(sequencer metalog_sequencer metalog_sim LONG "Chaos.*:Twins.Never*")
