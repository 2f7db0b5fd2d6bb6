"""Reading what earlier formats stored, so that the rest of the code knows only the present one."""
