# A host that withholds its cores
