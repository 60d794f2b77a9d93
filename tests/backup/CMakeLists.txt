metalog_test(backup metalog_simrun metalog_buckets LONG "RandomBackups.*")
