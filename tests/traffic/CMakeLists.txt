metalog_test(traffic metalog_engine metalog_simscale LONG "Growth.InAGrid*")
