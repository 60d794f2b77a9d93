metalog_test(sim_stories metalog_simrun metalog_client LONG "Seeds/Strain.*")
