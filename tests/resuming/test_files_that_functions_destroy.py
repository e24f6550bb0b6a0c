"""A function that is called again does not silently destroy the file of a task that is not run again."""

import pytest

CLEARINGS = {
    "control": "shutil.rmtree(folder); os.mkdir(folder)",
    "native_removal": "pyarrow.fs.LocalFileSystem().delete_dir_contents(folder)",
    "open_file": "with open(folder + '/part', 'a') as file: file.truncate(0)",
    "native_cut": "with open(folder + '/part', 'a') as file: ctypes.CDLL(None).ftruncate(file.fileno(), 0)",
}


@pytest.mark.parametrize("way", CLEARINGS)
def test_a_relaunch_has_the_file_of_a_task_whose_place_was_cleared(night, way):
    night.write(f"""
        import ctypes, pathlib, shutil, pyarrow.fs
        def write(folder):
            pathlib.Path(folder, "part").write_text("rows")
        def stage(folder):
            os.makedirs(folder, exist_ok=True)
            {CLEARINGS[way]}
            if env("STOP"):
                os._exit(0)
            return tenure.remote(write).remote(folder)
        init()
        tenure.get(tenure.checkpoint("part", stage, RUN + "-out"))
        print([it.read_text() for it in pathlib.Path(RUN + "-out").iterdir()])
    """)
    assert [night.succeed(), night.succeed()] == ["['rows']"] * 2
    night.succeed(STOP="1")
    assert night.succeed() == "['rows']"
