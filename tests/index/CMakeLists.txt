metalog_test(index metalog_index metalog_sim LONG "IndexModel.*")
