metalog_test(sim_stories metalog_simrun LONG "Seeds/Strain.*")
