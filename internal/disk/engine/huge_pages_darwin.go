package engine

func adviseHugePages([]byte) {}
