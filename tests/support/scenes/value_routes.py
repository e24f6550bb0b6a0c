"""The routes by which a value reaches a task or leaves it."""

ROUTES = """
        import pickle
        ROUTES = {
            "put": lambda make, look: look(tenure.get(tenure.put(make()))),
            "argument": lambda make, look: tenure.get(tenure.remote(look).remote(make()), timeout=60),
            "result": lambda make, look: look(tenure.get(tenure.remote(make).remote(), timeout=60)),
            "pickle": lambda make, look: look(pickle.loads(pickle.dumps(make()))),
        }
"""
