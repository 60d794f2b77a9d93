metalog_test(backup metalog_simrun metalog_backup LONG "RandomBackups.*")
