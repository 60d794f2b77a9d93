metalog_test(engine metalog_engine)
