metalog_test(history metalog_history)
